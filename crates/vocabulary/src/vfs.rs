//! Lets SQLite read a database through [`Pages`]. See <https://sqlite.org/vfs.html>.
#![expect(unsafe_code)]

use std::ffi::{CStr, OsStr, c_char, c_int, c_void};
use std::os::unix::ffi::OsStrExt;
use std::ptr;
use std::sync::Once;

use rusqlite::ffi::{self, SQLITE_OK, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

use crate::pages::Pages;

/// What SQLite's memory for a file holds, from [`open`] to [`close`].
#[repr(C)]
struct Handle {
    base: sqlite3_file,
    pages: Pages,
}

/// SQLite writes to no immutable file, so those methods are missing.
static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close),
    xRead: Some(read),
    xFileSize: Some(size),
    xLock: Some(lock),
    xUnlock: Some(lock),
    xFileControl: Some(control),
    xDeviceCharacteristics: Some(characteristics),
    // SAFETY: the other fields are optional functions.
    ..unsafe { std::mem::zeroed() }
};

/// The name under which it is registered.
pub(crate) fn name() -> &'static CStr {
    const NAME: &CStr = c"trefoil-checked";
    static REGISTER: Once = Once::new();
    // SAFETY: SQLite's own VFS is always there, and both it and this copy live for ever.
    REGISTER.call_once(|| unsafe {
        let usual = *ffi::sqlite3_vfs_find(ptr::null());
        let bytes = usual.szOsFile.max(size_of::<Handle>() as c_int);
        let own = sqlite3_vfs { zName: NAME.as_ptr(), szOsFile: bytes, xOpen: Some(open), ..usual };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(own)), 0);
    });
    NAME
}

unsafe extern "C" fn open(
    _: *mut sqlite3_vfs,
    path: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    granted: *mut c_int,
) -> c_int {
    // SAFETY: a database has a path, and `file` has room for a `Handle`, aligned to 8 bytes.
    unsafe {
        if flags & ffi::SQLITE_OPEN_MAIN_DB == 0 {
            // A temporary file.
            let usual = ffi::sqlite3_vfs_find(ptr::null());
            return (*usual)
                .xOpen
                .map_or(ffi::SQLITE_CANTOPEN, |open| open(usual, path, file, flags, granted));
        }
        (*file).pMethods = ptr::null();
        let Ok(pages) = Pages::open(OsStr::from_bytes(CStr::from_ptr(path).to_bytes()).as_ref()) else {
            return ffi::SQLITE_CANTOPEN;
        };
        file.cast::<Handle>().write(Handle { base: sqlite3_file { pMethods: &raw const METHODS }, pages });
        if let Some(granted) = granted.as_mut() {
            *granted = ffi::SQLITE_OPEN_READONLY;
        }
    }
    SQLITE_OK
}

unsafe extern "C" fn close(file: *mut sqlite3_file) -> c_int {
    // SAFETY: only a `Handle` has these methods, and it is closed once.
    unsafe { file.cast::<Handle>().drop_in_place() };
    SQLITE_OK
}

unsafe extern "C" fn read(file: *mut sqlite3_file, to: *mut c_void, len: c_int, offset: i64) -> c_int {
    // SAFETY: it is an open `Handle`, and `to` has room for `len` bytes.
    unsafe {
        let Ok(bytes) = (*file.cast::<Handle>()).pages.read(offset as usize, len as usize) else {
            return ffi::SQLITE_IOERR_DATA;
        };
        to.cast::<u8>().copy_from_nonoverlapping(bytes.as_ptr(), bytes.len());
    }
    SQLITE_OK
}

unsafe extern "C" fn size(file: *mut sqlite3_file, to: *mut i64) -> c_int {
    // SAFETY: it is an open `Handle`, and `to` may be written.
    unsafe {
        let Ok(bytes) = (*file.cast::<Handle>()).pages.bytes() else { return ffi::SQLITE_IOERR_FSTAT };
        to.write(bytes as i64);
    }
    SQLITE_OK
}

extern "C" fn lock(_: *mut sqlite3_file, _: c_int) -> c_int {
    SQLITE_OK
}

extern "C" fn control(_: *mut sqlite3_file, _: c_int, _: *mut c_void) -> c_int {
    ffi::SQLITE_NOTFOUND
}

/// With these SQLite asks for no journal and no size of a sector.
extern "C" fn characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_IMMUTABLE | ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}
