namePrefix: gateway-
resources: [../node, api.yaml]
labels:
  - { pairs: { app.kubernetes.io/instance: gateway }, includeSelectors: true }
patches:
  - target: { kind: StatefulSet }
    patch: |
      - op: add
        path: /spec/template/spec/volumes
        value: [{ name: files, secret: { secretName: gateway-files, defaultMode: 256 } }] # mode 0400
      - { op: replace, path: /spec/volumeClaimTemplates/0/spec/resources/requests/storage, value: 1500Gi }
