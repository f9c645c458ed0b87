# What a validator and a gateway share. docs/operate/deployment.md has the steps.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: node
spec:
  # Each key runs in one process. A further gateway is a further StatefulSet with its own Secret.
  replicas: 1
  serviceName: peers
  selector:
    matchLabels: { app.kubernetes.io/name: tilbury }
  template:
    metadata:
      labels: { app.kubernetes.io/name: tilbury }
    spec:
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: node
          image: tilbury:0.6.0
          ports:
            - { name: admin, containerPort: 7401 }
          # /health and /ready fail on every node during a stall, in which a restart would not help.
          livenessProbe:
            httpGet: { path: /status, port: admin }
            timeoutSeconds: 5
            failureThreshold: 30
          readinessProbe:
            httpGet: { path: /ready, port: admin }
            periodSeconds: 2
          resources:
            requests: { cpu: "4", memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: files, mountPath: /etc/tilbury, readOnly: true }
            - { name: data, mountPath: /var/lib/tilbury }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: { storage: 100Gi }
---
apiVersion: v1
kind: Service
metadata:
  name: peers
spec:
  type: LoadBalancer
  # Datagrams go to the address of the peer's TCP connection, so the node must see it.
  externalTrafficPolicy: Local
  # A node becomes ready only through its peers.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: tilbury }
  ports:
    - { name: tcp, port: 7400, protocol: TCP }
    - { name: udp, port: 7400, protocol: UDP }
