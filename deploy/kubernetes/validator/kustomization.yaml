namePrefix: validator-
resources: [../node]
labels:
  - { pairs: { app.kubernetes.io/instance: validator }, includeSelectors: true }
patches:
  - target: { kind: StatefulSet }
    patch: |
      - op: add
        path: /spec/template/spec/volumes
        value: [{ name: files, secret: { secretName: validator-files, defaultMode: 256 } }] # mode 0400
