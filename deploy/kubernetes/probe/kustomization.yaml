resources: [probe.yaml]
