# A promoted replica had unreadable blocks in its flushed state

**Found by** the simulator, on commit 7cc661c: seeds 16008545, 16018752 and 16042064 ended with "replica differs at its promotion: blocks are unreadable".
They were three store bugs. Each reported intact data as damaged, and none returned wrong data.

| Seed | Cause | Fix | Store test |
|---|---|---|---|
| 16008545 | Reads and proofs had separate rules for which blocks of a lost table page are lost. The reads' rule depended on the order of visits, so it lost a block with a logged version under a peer's tombstone. The proof called it intact, so no repair marked it | `find_lost_blocks` decides for reads, clones, proofs, repairs and merges | `read_a_block_with_a_logged_version_under_a_merged_tombstone`, and the property `read_in_every_view_each_block_that_a_proof_can_read` |
| 16018752 | A clone's proof read through an index frame that its origin had recovered only in memory | The checkpoint of a complete clone includes its changed sources | `make_the_recovered_frame_of_a_source_durable_with_the_checkpoint_of_its_clone` |
| 16042064 | The reader that found a damaged frame replaced it, read the damaged one again through its own copy of the history, and lost the whole group | That reader salvages its history too | `serve_logged_blocks_to_the_reader_that_finds_a_damaged_frame` |

The [narrower check at promotions](simulator-excuses.md#damage-at-a-promotion) then found a fourth, in one of 6,000 seeds. An origin first wrote a region after the cloning, and lost
its entry. The clone's proof skipped that region as unallocated, but its reads consult the origin everywhere. A session now starts by adding the sources' regions to the clone
(`prove_no_clone_that_reads_a_lost_page_which_its_source_has_added_later`). Reading zeros there would be better, but a clone does not store which regions it inherited.

**Wrong guesses.** The three were taken for one bug, and the cause of the second was noted as unlikely.

**Options.** Checkpointing only the sources that have ever lost a frame would miss an unflushed repair of a source. Salvaging also for a frame that is merely unreadable
was rejected: a salvage must cancel running merges, so reads during read errors could keep a repair from finishing.

**The seeds were no test.** Two of them had stopped failing with the bugs still present, and the helper only printed an unexpected pass.
`expect_known_failure` now fails on one. `expect_intermittent_failure` remains for symptoms that depend on the timing of real processes.

**Cost.** The promotion or repair of a clone waits for a checkpoint of a busy origin. Not measured.
