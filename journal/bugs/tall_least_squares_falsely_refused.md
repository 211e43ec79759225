# A tall QR was refused

**How it showed.** `tall_least_squares_falsely_refused.py`: a matrix of 4,000,000 x 4 was said to need 1.3 GB, and the whole worker used
324 MB.

**Cause.** LAPACK's panel was counted with 64 columns, whatever the matrix had.

**Fix.** A panel is no wider than its matrix.

**Test.** `test_a_panel_is_no_wider_than_its_matrix`, and the case "tall qr" of `test_growth_stays_within_the_bound`.

**Cost.** None.

A very wide matrix is still charged 64 elements for each column, because LAPACK asks for a workspace of that order, although it touches little.
