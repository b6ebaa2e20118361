//! Expected failures: space that nothing reads, and that stays allocated.

use tervol_harness::known_issue::expect_known_failure;
use tervol_protocol::*;

use crate::crash_property::verify_content;
use crate::driver::Driver;
use crate::model::*;
use crate::scenarios::*;

fn expect_unread_pages(mut driver: Driver, content: &Content, read_page_count: usize) {
    driver.run_for(8 * SECOND);
    verify_content(&mut driver, REPLICA, content);
    let check_page_count = || {
        let page_count = driver.count_data_pages();
        assert!(page_count <= read_page_count, "unread pages stay allocated: page_count={page_count}");
        Ok(())
    };
    expect_known_failure("unread pages stay allocated", check_page_count).unwrap();
}

#[test]
fn free_a_deleted_rollback_target_that_both_branches_have_overwritten() {
    let id = SnapshotId(1);
    let records = [
        create_write(1, 0..20),
        create_record(2, RecordBody::CreateSnapshot { id }),
        create_write(3, 0..20),
        create_record(4, RecordBody::CreateSnapshot { id: SnapshotId(2) }),
        create_record(5, RecordBody::Rollback { id }),
        create_write(6, 0..20),
        create_record(7, RecordBody::DeleteSnapshot { id: id.into() }),
    ];
    expect_unread_pages(start_with_records(&records), &Content::from_records(&records), 40);
}
