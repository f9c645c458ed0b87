# docs/operate/monitoring.md has the steps and the fees. Scrape the port `metrics` as the job tilbury-probe.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: probe
spec:
  replicas: 1
  selector:
    matchLabels: { app.kubernetes.io/name: tilbury-probe }
  template:
    metadata:
      labels: { app.kubernetes.io/name: tilbury-probe }
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: probe
          image: tilbury:0.6.0
          args:
            - probe
            - --genesis=/etc/tilbury/genesis.json
            - --key=/etc/tilbury/probe.key
            # Name each gateway, and not their load balancer.
            - --gateway=https://gateway-1.example.com,https://gateway-2.example.com
            - --asset=USD
            - --metrics-address=0.0.0.0:7411
            - --json
          env:
            - { name: XDG_STATE_HOME, value: /var/lib/tilbury }
          ports:
            - { name: metrics, containerPort: 7411 }
          resources:
            requests: { cpu: 250m, memory: 128Mi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: files, mountPath: /etc/tilbury, readOnly: true }
            - { name: state, mountPath: /var/lib/tilbury }
      volumes:
        - { name: files, secret: { secretName: probe-files, defaultMode: 256 } } # mode 0400
        # A new pod starts from the genesis block, or from the authority's published checkpoint.
        - { name: state, emptyDir: {} }
