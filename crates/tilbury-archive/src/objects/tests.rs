use std::io::{BufRead, BufReader, Write};
use std::net::TcpListener;

use super::*;
use crate::tests::CHAIN_ID;

fn open_directory(directory: &tempfile::TempDir) -> Archive {
    let location = ArchiveLocation { url: directory.path().display().to_string(), ..Default::default() };
    Archive::open(&location, &CHAIN_ID).unwrap()
}

#[tokio::test]
async fn upload_stops_once_the_store_has_another_identity() {
    let directory = tempfile::tempdir().unwrap();
    let archive = open_directory(&directory);
    archive.create_id(ArchiveId::generate()).await.unwrap();
    let bound_archive = archive.with_expected_id(archive.list_ids(None).await.unwrap().pop_first());
    bound_archive.create_object("part", vec![1]).await.unwrap();
    std::fs::remove_dir_all(directory.path().join(CHAIN_ID.to_string())).unwrap();
    for _ in 0..2 {
        assert!(matches!(bound_archive.create_object("marker", vec![1]).await, Err(ArchiveError::Replaced)));
        archive.create_id(ArchiveId::generate()).await.unwrap();
    }
    assert!(!archive.has_object("marker").await.unwrap());
}

#[tokio::test]
async fn read_beyond_the_end_of_an_object_names_it() {
    let directory = tempfile::tempdir().unwrap();
    let archive = open_directory(&directory);
    archive.create_object("receipts/data/0.0", vec![1; 4]).await.unwrap();
    let error = archive.read_range("receipts/data/0.0", 8..16).await.unwrap_err();
    assert!(error.to_string().contains("receipts/data/0.0"), "{error}");
}

#[tokio::test]
async fn upload_to_a_bucket_has_a_checksum_and_can_outlast_an_outage() {
    let (listener, credentials) = (TcpListener::bind("127.0.0.1:0").unwrap(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&credentials, "id:secret").unwrap();
    let location = ArchiveLocation {
        url: "s3://records".into(),
        endpoint: Some(format!("http://{}", listener.local_addr().unwrap())),
        credentials_file: Some(credentials.path().into()),
        region: None,
    };
    std::thread::spawn(move || {
        for (index, socket) in listener.incoming().map(std::io::Result::unwrap).enumerate() {
            let lines = BufReader::new(&socket).lines().map_while(|line| line.ok().filter(|line| !line.is_empty()));
            let status = match lines.filter(|line| line.starts_with("x-amz-checksum-sha256:")).count() {
                0 => 400,
                _ if index <= MAX_RETRY_COUNT => 503,
                _ => 200,
            };
            write!(&socket, "HTTP/1.1 {status} \r\netag: \"1\"\r\nconnection: close\r\ncontent-length: 0\r\n\r\n")
                .unwrap();
        }
    });
    let archive = Archive::open_with_retries(&location, &CHAIN_ID, RETRY_TIMEOUT).unwrap();
    archive.create_object("marker", Vec::new()).await.unwrap();
}
