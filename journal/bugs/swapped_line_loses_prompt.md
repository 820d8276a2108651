# A line loses its prompt if it moves out of a held file while another moves in
- Status: fixed
- Scripts: none
- Finder: the random workflow test, seed 15680. It failed in 8 of 36 runs, since it needs two files of a copy to have different bases.
- Symptom: An agent's line that a person had moved to another file had an unknown cause.
- Cause: To give the other line its origin, the recorder reads the held file at the base. The search then took that text for the file's latest, found the first line in it, and so saw no move.
- Fix: Whether a line has left a file is judged by the text that the disk shows.
- Test: `reductions::a_line_keeps_its_prompt_if_it_is_swapped_out_of_a_held_file`
