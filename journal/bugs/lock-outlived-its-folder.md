# A data folder was still in use just after it was closed

Status: fixed.

## How it showed

`a_folder_serves_one_process_of_one_node_of_one_cluster` failed once in 22 runs on a busy machine. A folder that had just been closed was refused for the wrong reason.

## Cause

Another test of that process starts a shell. Until a child runs its program it shares all open files, and so the folder's lock. That is read from the code; the failed run did not keep the refusal's words.

## Fix

A folder gives up its lock by a call, which holds for every copy of the file.

## Test

`a_folder_is_free_at_once_though_a_child_process_has_inherited_its_lock`, in `crates/storage/src/folder.rs`.

## Cost

None.
