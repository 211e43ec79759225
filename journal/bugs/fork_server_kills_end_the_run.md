# Ten kills of the fork server ended the agent

**How it showed.** `fork_server_kills_end_the_run`.

**Cause.** The agent exited with 1 to be started afresh, and its supervisor counts that as a crash.

**Fix.** The agent ends as its fork server did: killed if that was killed, and with 1 if that crashed. So a server that can never
start still ends the command.

**Test.** `test_an_agent_passes_on_…` in tests/runtime/test_outages.py. tests/runtime/test_services.py has the supervisor's half.

**Cost.** None.
