# `secure-cluster-cannot-be-named`: `cluster up --secure` failed with `--cluster-name`

Found by an AI model that tested the system and had not written it.

## How it showed

The first node stopped, since its certificate was for another cluster.

## Cause

The certificates were always made for the default name. Tools that were given the folder assumed that name too.

## Fix

The certificates are made for the name that the nodes are given, and tools read it from the folder.

## What it cost

Nothing. A secured cluster still cannot change its name.

## Test

`a_secured_cluster_may_have_a_name_of_its_own` failed before the fix.

## Attempts to break it

An AI model that had not written the fix reran the first case, and used a named, secured cluster of three with `status`, `top`, `call`, `watch`, `export` and `backup`, and through a restart, a stop and a start. All worked. So did a name from the environment, and a second try in a folder where a bad name had been refused.
