# A spare that never became ready gave its ranks back to the faulty machine

**How it showed.** In a random schedule of the simulator. A machine's links were cut, and the spare that took over never loaded the program. The ranks went back to the first machine,
although a healthy spare was free, and then only healthy machines were left out.

**Cause.** Replacing a late machine cleared the blame of every spare.

**Fix.** A machine that was left out for a recurring fault keeps its place behind the other spares.

**Test.** `test_a_spare_that_never_loads_does_not_give_the_ranks_back_to_a_machine_whose_links_are_cut`.

**Cost.** None.
