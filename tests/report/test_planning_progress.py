import logging
import queue

from meshcut.report.planning_progress import planning_progress


def test_the_stages_do_not_reach_a_jobs_own_handlers(caplog):
    logger, said = logging.getLogger("meshcut.compiler.variant"), []
    with planning_progress(said.append):
        logger.info("a stage")
        logger.warning("a fault")
    logger.warning("afterwards")
    assert said == ["a fault"] and caplog.messages == ["afterwards"]


def test_a_command_that_only_plans_names_its_stage_after_a_second():
    said = queue.SimpleQueue()
    with planning_progress(said.put, is_prompt=True):
        assert said.get(timeout=60) == "Planning, 1 s so far: Loading the job"
        logging.getLogger("meshcut.compiler").info("First estimate", extra={"is_finding": True})
        assert said.get_nowait() == "First estimate"
