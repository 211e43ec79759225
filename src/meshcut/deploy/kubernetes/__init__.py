"""Runs a job on Kubernetes, for `meshcut submit --kubernetes`. There is no operator, only a Job and its Service.

manifests    writes those two objects, and the Secret
kubectl      creates them, and replaces those of a Job that has ended
pod          is what each pod runs
image        holds all pods to the packages that the first one had
volume       keeps a pod from starting the run over on a node that lacks its mount
"""
