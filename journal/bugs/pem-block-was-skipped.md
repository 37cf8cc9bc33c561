# An authority after a byte order mark was skipped

**Found by** a model testing the operator's tools. A file with two authorities was saved with the mark. Commands failed with `UnknownIssuer`, and blamed the node.

**Cause.** The PEM readers skip any block that does not begin its line. So too in indented text, and where two files were joined without a line ending.

**Fix.** Nodes and commands read every certificate, key and credential through `read_pem`, which puts those right, and refuses UTF-16 by name.
The secret is still read as bytes: a cluster whose secret has such a mark would otherwise get another.

Two smaller mistakes of the kind went with it. A space after a comma spoiled an address in `--nodes` or `--join`, and `data = "~/x"` made a folder named `~`. That is refused now, unless the folder exists.

**Tests:** `admin-10-authority-after-a-byte-order-mark-is-skipped`, `a_file_reads_like_a_clean_one_however_it_was_saved` and `a_tilde_makes_no_folder_of_that_name`. It costs nothing.
