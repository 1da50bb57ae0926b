//! Telling a folder from a server's address. What looks like an address is never taken for a folder: shares would
//! be acknowledged on a disk that nobody backs up, under a name that holds the server's secret.

use reqwest::Url;

use crate::StoreError;

const STORE_FORM: &str = "http(s)://[KEY:SECRET@]HOST/BUCKET, with %2F for each / in the secret";
const CATALOG_FORM: &str = "http(s)://HOST:PORT for each of etcd's members, with commas between them";

/// Fails if a node could not use this as its store.
pub fn check_store(location: &str) -> Result<(), StoreError> {
    match store_url(location)? {
        Some(url) if url.path().trim_matches('/').contains('/') => Err(malformed("store", STORE_FORM)),
        _ => Ok(()),
    }
}

/// Fails if a coordinator could not use this as its catalog.
pub fn check_catalog(location: &str) -> Result<(), StoreError> {
    let has_login = |member: &Url| !member.username().is_empty() || member.password().is_some();
    if catalog_urls(location)?.iter().flatten().any(has_login) {
        let why = "no user or password is sent to etcd; leave them out of its address, and use a client certificate";
        return Err(StoreError::Configuration(why.into()));
    }
    Ok(())
}

/// The S3 bucket at `location`, or `None` for a folder.
pub(crate) fn store_url(location: &str) -> Result<Option<Url>, StoreError> {
    let url = || http_url(location).ok_or_else(|| malformed("store", STORE_FORM));
    looks_like_address(location).then(url).transpose()
}

/// etcd's members at `location`, or `None` for a folder.
pub(crate) fn catalog_urls(location: &str) -> Result<Option<Vec<Url>>, StoreError> {
    let urls = || location.split(',').map(http_url).collect::<Option<_>>();
    looks_like_address(location).then(|| urls().ok_or_else(|| malformed("catalog", CATALOG_FORM))).transpose()
}

fn looks_like_address(location: &str) -> bool {
    location.contains(':') && !location.starts_with(['/', '.'])
}

fn http_url(location: &str) -> Option<Url> {
    let url = Url::parse(location).ok().filter(|url| ["http", "https"].contains(&url.scheme()))?;
    // In `KEY:12/34@HOST`, the key would be the host, and the secret its port and path.
    let is_split_secret = url.path().contains('@') || url.query().is_some() || url.fragment().is_some();
    (!is_split_secret).then_some(url)
}

/// It does not repeat the location, which may hold a secret.
fn malformed(what: &str, form: &str) -> StoreError {
    StoreError::Configuration(format!(
        "the {what} looks like an address, but is not of the form {form}. For a folder, begin with / or ./"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_password_for_etcd_is_refused_and_not_repeated() {
        let refusal = check_catalog("https://e1:2379,https://ada:SECRET@e2:2379").unwrap_err().to_string();
        assert!(refusal.contains("client certificate") && !refusal.contains("SECRET"), "{refusal}");
        check_catalog("https://e1:2379,https://e2:2379").and(check_catalog("./a:b@c")).unwrap();
    }

    #[test]
    fn what_looks_like_an_address_is_no_folder() {
        for slip in ["s3://K:SECRET@h/b", "http://K:a/SECRET@h/b", "http://K:12/SECRET@h/b", "h:9000/SECRET"]
        {
            let refusal = crate::Shares::open(slip).err().expect(slip).to_string();
            assert!(refusal.contains("looks like an address") && !refusal.contains(slip), "{refusal}");
        }
        assert!(check_store("http://h/bucket/prefix").is_err() && check_store("http://h/bucket/").is_ok());
        assert!(check_catalog("https://e1:2379,e2:2379").is_err());
        assert_eq!(catalog_urls("https://e1:2379,https://e2:2379").unwrap().unwrap().len(), 2);
        assert!(store_url("http://K:a%2Fb@h:9/b").unwrap().is_some());
        for folder in ["store", "/data/a:b", "./a:b"] {
            assert_eq!((store_url(folder).unwrap(), catalog_urls(folder).unwrap()), (None, None));
        }
    }
}
