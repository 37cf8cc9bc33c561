# Every user of the machine could read a node's data

## How it showed

Outside the systemd unit, a data folder had the mode 755, and its files 644.

## Cause

Only the unit set a umask.

## Fix

A node makes its folders with the mode 700, and takes other users' rights away from a folder that it is given. A group keeps what the operator gave it.

## Test

`a_folder_is_closed_to_other_users_whoever_made_it` in `crates/storage/tests/folder.rs`.

## Cost

A backup agent that read the folder as another user needs the folder's group now.
