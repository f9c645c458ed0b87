apiVersion: v1
kind: Service
metadata:
  name: api
spec:
  selector: { app.kubernetes.io/name: tilbury }
  ports:
    - { name: http, port: 7402 }
