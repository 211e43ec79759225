"""What the `train` and `agent` commands do in their own process. Start reading at `train.py`.

request, policy    what the user asks for, and which of those choices a run remembers
train              the sequence of a `meshcut train`, which uses the next five modules in order
agent              starts this machine's agent, for `train` or for `meshcut agent`
prepare            compiles the job and makes every check, without writing to the run
resume_check       refuses a resume that would not continue the run bit for bit
run_record         writes the run's description to the commit log
coordinator        starts the coordinator, and waits for the run's outcome
reporter, result   pass events to observers, and sum them up
last_evaluation    evaluates a last step that is already committed
driven             starts a run that this process drives, for `meshcut.open`
local_pool         runs compiled functions on worker processes, for `meshcut.jit` and `meshcut check`
"""
