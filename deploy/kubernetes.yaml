# Three cdg nodes in the namespace `cdg`. docs/guides/kubernetes.md describes the installation.
apiVersion: v1
kind: Service
metadata:
  name: cdg-nodes
  namespace: cdg
spec:
  clusterIP: None
  # A recovering node is not ready, and its peers must reach it.
  publishNotReadyAddresses: true
  selector: { app: cdg }
  ports:
    - { name: client, port: 7400 }
    - { name: peer, port: 7401 }
    - { name: http, port: 7402 }
---
apiVersion: v1
kind: Service
metadata:
  name: cdg
  namespace: cdg
spec:
  selector: { app: cdg }
  ports:
    - { name: client, port: 7400 }
    - { name: http, port: 7402 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: cdg
  namespace: cdg
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: cdg }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: cdg
  namespace: cdg
spec:
  serviceName: cdg-nodes
  replicas: 3
  # No node is ready before the others run.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: cdg }
  template:
    metadata:
      labels: { app: cdg }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      # On SIGTERM a node hands over leadership for at most 20 seconds.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: cdg }
      containers:
        - name: cdg
          image: registry.example.com/cdg
          args:
            - serve
            - --cluster-dir=/etc/cdg
            - --node-dir=/var/lib/cdg/node
            - --address=$(POD_NAME).cdg-nodes.cdg.svc:7400
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: { fieldPath: metadata.name }
            - { name: RUNTIME_DIRECTORY, value: /run/cdg }
          ports:
            - { name: client, containerPort: 7400 }
            - { name: peer, containerPort: 7401 }
            - { name: http, containerPort: 7402 }
          # There is no liveness probe, because a node that waits for the bootstrap does not listen.
          readinessProbe:
            httpGet: { path: /readyz, port: http, scheme: HTTPS }
            periodSeconds: 5
            timeoutSeconds: 6
          resources:
            requests: { cpu: "4", memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            capabilities:
              drop: [ALL]
          volumeMounts:
            - { name: data, mountPath: /var/lib/cdg }
            - { name: cluster, mountPath: /etc/cdg, readOnly: true }
            - { name: runtime, mountPath: /run/cdg }
      volumes:
        - name: cluster
          secret: { secretName: cdg-cluster, defaultMode: 0440 }
        # The restart marker outlives the container, but not the pod.
        - name: runtime
          emptyDir: { medium: Memory }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 200Gi }
