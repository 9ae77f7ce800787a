apiVersion: batch/v1
kind: CronJob
metadata:
  name: crashpoint-nightly
spec:
  schedule: "17 1 * * *"
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      # A finding fails the job. Only an evicted pod is replaced.
      backoffLimit: 0
      podFailurePolicy:
        rules:
          - action: Ignore
            onPodConditions: [{type: DisruptionTarget}]
      # Six hours of search, and time in the queue, which the limit does not count.
      activeDeadlineSeconds: 43200
      template:
        spec:
          restartPolicy: Never
          automountServiceAccountToken: false
          enableServiceLinks: false
          securityContext:
            runAsNonRoot: true
            runAsUser: 10001
            runAsGroup: 10001
            fsGroup: 10001
            seccompProfile: {type: RuntimeDefault}
          containers:
            - name: check
              image: crashpoint
              command: [bash, -c]
              # Add --target and --library for your own library, with their jars on the volume.
              args:
                - |
                  night=$(date -u +%Y%m%d)
                  baseline=$(find . -maxdepth 2 -name summary.json ! -path "./$night/*" | sort | tail -n 1)
                  find . -maxdepth 1 -regex './[0-9]+' ! -path "${baseline%/*}" | sort | head -n -12 | xargs -r rm -r
                  exec crashpoint check /opt/crashpoint/examples/nightly.yaml --seed "$night" --output "$night" --time-limit 6h \
                    ${baseline:+--baseline "${baseline%/*}"} --coordinator https://crashpoint-coordinator:7420
              env:
                - {name: CRASHPOINT_CERTIFICATE, value: /etc/crashpoint/tls.crt}
                - name: CRASHPOINT_TOKEN
                  valueFrom:
                    secretKeyRef: {name: crashpoint-coordinator, key: submitter.token}
              resources:
                requests: {cpu: 1, memory: 4Gi}
                limits: {cpu: 2, memory: 4Gi}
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
            - name: work
              persistentVolumeClaim: {claimName: crashpoint-reports}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: crashpoint-reports
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 50Gi}
