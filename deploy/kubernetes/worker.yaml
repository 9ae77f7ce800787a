apiVersion: apps/v1
kind: Deployment
metadata:
  name: crashpoint-worker
spec:
  # Without replicas, another apply keeps the number that kubectl scale has set.
  selector:
    matchLabels: {app: crashpoint-worker}
  template:
    metadata:
      labels: {app: crashpoint-worker}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      # On SIGTERM a worker returns its finished results and exits.
      terminationGracePeriodSeconds: 30
      containers:
        - name: worker
          image: crashpoint
          # The service would send a worker back to a paused coordinator until its probe fails.
          args:
            - worker
            - --data=/work
            - --coordinator=https://crashpoint-coordinator-0.crashpoint-replicas:7420
            - --coordinator=https://crashpoint-coordinator-1.crashpoint-replicas:7420
            - --coordinator=https://crashpoint-coordinator-2.crashpoint-replicas:7420
          env:
            - {name: CRASHPOINT_CERTIFICATE, value: /etc/crashpoint/tls.crt}
            - name: CRASHPOINT_TOKEN
              valueFrom:
                secretKeyRef: {name: crashpoint-coordinator, key: worker.token}
          readinessProbe:
            exec: {command: [test, -e, /work/ready]}
          # The heap and the thread count follow these limits.
          resources:
            requests: {cpu: 1, memory: 4Gi}
            limits: {cpu: 1, memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: certificate, mountPath: /etc/crashpoint, readOnly: true}
            - {name: temporary, mountPath: /tmp}
            - {name: work, mountPath: /work}
      volumes:
        - name: certificate
          secret:
            secretName: crashpoint-coordinator
            items: [{key: tls.crt, path: tls.crt}]
        - {name: temporary, emptyDir: {sizeLimit: 1Gi}}
        - {name: work, emptyDir: {sizeLimit: 8Gi}}
