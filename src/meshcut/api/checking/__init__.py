"""`meshcut.check` runs a job on a mesh and on one device, and compares every leaf. See docs/tolerances.md.

check.py        compiles the job and starts the mesh
lockstep.py     makes each call on both sides
reference.py    is the single-device side
comparison.py   judges one leaf
rounding.py     measures how far rounding alone moves a leaf
variants.py     edits the user's jaxpr, for the reference and for that measurement
result.py       holds the verdict, and table.py prints it
"""
