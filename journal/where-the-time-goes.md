# Where the main job's time goes

**The question.** One host cannot give 512 workers a core each, or a network between them. So where does the main job's time go on
64 machines, from the command to its last commit, beside the least that they could need? And which machines are last, and why?
