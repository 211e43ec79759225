import logging

from meshcut.report.planning_progress import planning_progress


def test_the_stages_do_not_reach_a_jobs_own_handlers(caplog):
    logger, said = logging.getLogger("meshcut.compiler.variant"), []
    with planning_progress(said.append):
        logger.info("a stage")
        logger.warning("a fault")
    logger.warning("afterwards")
    assert said == ["a fault"] and caplog.messages == ["afterwards"]
