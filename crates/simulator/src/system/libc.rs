//! The functions of the C library through which a program meets time, threads, chance and the network.
//!
//! `build.rs` has the linker send every call of these here. A call from outside the simulation, or about a real file,
//! goes on to the real function. The pointers are as sound as their callers promised the C library that they are.

use std::ffi::{CStr, c_char, c_int, c_long, c_uint, c_void};
use std::net::SocketAddrV4;
use std::os::fd::AsRawFd;
use std::slice::{from_raw_parts, from_raw_parts_mut};
use std::time::Duration;

use libc::{
    epoll_event, iovec, msghdr, pollfd, pthread_attr_t, pthread_t, sockaddr_in, socklen_t, timespec, timeval,
};
use rand::Rng;

use super::file_locks;
use super::kernel::{Kernel, Wait, kernel};
use super::network::Socket;
use super::objects::{Errno, FIRST_DESCRIPTOR, Kind, ObjectId};
use super::threads::{self, Start, block, is_simulated};

/// When Linux gives up a silent connection, with the keep-alive times that Trefoil sets.
const KEEP_ALIVE_SILENCE: Duration = Duration::from_secs(12);

/// Defines replacements, which apply where their condition holds, and declares the real functions.
macro_rules! replace {
    ($(fn $name:ident($($argument:ident: $type:ty),*) -> $result:ty, if $applies:expr => $body:block)*) => {
        pub mod real {
            use super::*;
            unsafe extern "C" {$(
                #[link_name = concat!("__real_", stringify!($name))]
                pub fn $name($($argument: $type),*) -> $result;
            )*}
        }
        $(
            #[unsafe(export_name = concat!("__wrap_", stringify!($name)))]
            unsafe extern "C" fn $name($($argument: $type),*) -> $result {
                unsafe { if is_simulated() && $applies $body else { real::$name($($argument),*) } }
            }
        )*
    };
}

replace! {
    fn clock_gettime(clock: c_int, time: *mut timespec) -> c_int, if true => {
        let now = if clock == libc::CLOCK_REALTIME { kernel().time_of_day() } else { kernel().now };
        time.write(timespec { tv_sec: now.as_secs() as _, tv_nsec: now.subsec_nanos().into() });
        0
    }
    fn nanosleep(time: *const timespec, left: *mut timespec) -> c_int, if true => {
        clock_nanosleep(libc::CLOCK_MONOTONIC, 0, time, left)
    }
    fn clock_nanosleep(clock: c_int, flags: c_int, time: *const timespec, left: *mut timespec) -> c_int, if true => {
        block(None, deadline(time, flags & libc::TIMER_ABSTIME != 0));
        0
    }
    fn getrandom(buffer: *mut u8, length: usize, flags: c_uint) -> isize, if length > 0 => {
        kernel().random.fill_bytes(from_raw_parts_mut(buffer, length));
        length as isize
    }
    // The `getrandom` crate looks the function up while it runs.
    fn dlsym(library: *mut c_void, name: *const c_char) -> *mut c_void, if CStr::from_ptr(name) == c"getrandom" => {
        getrandom as *mut c_void
    }

    fn pthread_create(thread: *mut pthread_t, how: *const pthread_attr_t, start: Start, argument: *mut c_void) -> c_int, if true => {
        thread.write(threads::create(how, start, argument) as pthread_t);
        0
    }
    fn pthread_join(thread: pthread_t, result: *mut *mut c_void) -> c_int, if true => {
        threads::join(thread as usize);
        0
    }
    fn pthread_detach(thread: pthread_t) -> c_int, if true => { 0 }
    fn sched_yield() -> c_int, if true => {
        threads::yield_now();
        0
    }
    fn syscall(number: c_long, a: usize, b: usize, c: usize, d: usize, e: usize, f: usize) -> c_long, if number == libc::SYS_futex => {
        finish(futex(a as *const u32, b as c_int, c as u32, d as *const timespec)) as c_long
    }

    fn epoll_create1(flags: c_int) -> c_int, if true => { open(Kind::Poller(Default::default())) }
    fn eventfd(count: c_uint, flags: c_int) -> c_int, if true => { open(Kind::Waker) }
    fn epoll_ctl(poller: c_int, operation: c_int, fd: c_int, event: *const epoll_event) -> c_int, if is_ours(poller) => {
        let (poller, id) = (id_of(poller), id_of(fd));
        match operation {
            libc::EPOLL_CTL_DEL => kernel().objects.unwatch(poller, id),
            _ => kernel().watch(poller, id, (*event).u64),
        }
        0
    }
    fn epoll_wait(poller: c_int, events: *mut epoll_event, room: c_int, timeout_ms: c_int) -> c_int, if is_ours(poller) => {
        let ready = retry(id_of(poller), milliseconds(timeout_ms), |kernel, id| {
            let ready = kernel.objects.take_events(id, room as usize);
            if ready.is_empty() { Err(libc::EAGAIN) } else { Ok(ready) }
        });
        let ready = ready.unwrap_or_default();
        for (place, &(flags, token)) in ready.iter().enumerate() {
            events.add(place).write(epoll_event { events: flags as u32, u64: token });
        }
        ready.len() as c_int
    }
    fn poll(asked: *mut pollfd, count: libc::nfds_t, timeout_ms: c_int) -> c_int, if count == 1 && is_ours((*asked).fd) => {
        let wanted = (*asked).events | libc::POLLERR | libc::POLLHUP;
        let ready = retry(id_of((*asked).fd), milliseconds(timeout_ms), |kernel, id| {
            match kernel.objects.readiness(id) as i16 & wanted { 0 => Err(libc::EAGAIN), ready => Ok(ready) }
        });
        (*asked).revents = ready.unwrap_or(0);
        ready.is_ok().into()
    }

    fn socket(domain: c_int, kind: c_int, protocol: c_int) -> c_int, if true => {
        let opened = kernel().open_socket();
        finish(opened.and_then(|id| with_flags(id, kind))) as c_int
    }
    fn bind(fd: c_int, address: *const sockaddr_in, length: socklen_t) -> c_int, if is_ours(fd) => {
        call(fd, |kernel, id| kernel.bind(id, read_address(address).port()))
    }
    fn listen(fd: c_int, backlog: c_int) -> c_int, if is_ours(fd) => { call(fd, Kernel::listen) }
    fn accept4(fd: c_int, address: *mut sockaddr_in, length: *mut socklen_t, flags: c_int) -> c_int, if is_ours(fd) => {
        let accepted = transfer(fd, |_| None, Kernel::accept).inspect(|&id| _ = getpeername(id, address, length));
        finish(accepted.and_then(|id| with_flags(id, flags))) as c_int
    }
    fn connect(fd: c_int, address: *const sockaddr_in, length: socklen_t) -> c_int, if is_ours(fd) => {
        call(fd, |kernel, id| kernel.dial(id, read_address(address)));
        let connected = transfer(fd, |_| None, |kernel, id| kernel.objects.socket(id)?.other().map(|_| 0));
        finish(connected.map_err(|errno| if errno == libc::EAGAIN { libc::EINPROGRESS } else { errno })) as c_int
    }
    fn getsockname(fd: c_int, address: *mut sockaddr_in, length: *mut socklen_t) -> c_int, if is_ours(fd) => {
        on_socket(fd, |socket| write_address(Some(socket.local), address, length))
    }
    fn getpeername(fd: c_int, address: *mut sockaddr_in, length: *mut socklen_t) -> c_int, if is_ours(fd) => {
        on_socket(fd, |socket| write_address(socket.remote, address, length))
    }
    fn setsockopt(fd: c_int, level: c_int, option: c_int, value: *const c_void, length: socklen_t) -> c_int, if is_ours(fd) => {
        on_socket(fd, |socket| set_option(socket, (level, option), value))
    }
    fn getsockopt(fd: c_int, level: c_int, option: c_int, value: *mut c_int, length: *mut socklen_t) -> c_int, if is_ours(fd) => {
        on_socket(fd, |socket| {
            assert_eq!((level, option), (libc::SOL_SOCKET, libc::SO_ERROR), "no other option can be read");
            value.write(socket.error());
            Ok(())
        })
    }
    fn shutdown(fd: c_int, how: c_int) -> c_int, if is_ours(fd) => { call(fd, |kernel, id| kernel.shut_down(id, how)) }
    fn ioctl(fd: c_int, request: libc::Ioctl, value: *const c_int) -> c_int, if is_ours(fd) => {
        assert_eq!(request, libc::FIONBIO, "no other request is simulated");
        finish(with_flags(id_of(fd), if *value == 0 { 0 } else { libc::O_NONBLOCK }).and(Ok(0))) as c_int
    }
    fn fcntl(fd: c_int, command: c_int, value: usize) -> c_int, if is_ours(fd) => {
        let outcome = match command {
            libc::F_DUPFD | libc::F_DUPFD_CLOEXEC => kernel().objects.duplicate(fd).map(|fd| fd as usize),
            libc::F_SETFL => with_flags(id_of(fd), value as c_int).and(Ok(0)),
            libc::F_GETFL => {
                let id = id_of(fd);
                kernel().objects.socket(id).map(|socket| usize::from(socket.is_nonblocking) * libc::O_NONBLOCK as usize)
            }
            _ => Ok(0),
        };
        finish(outcome) as c_int
    }
    fn close(fd: c_int) -> c_int, if true => {
        if !is_ours(fd) {
            file_locks::note_closed(fd);
            return real::close(fd);
        }
        close_object(fd);
        0
    }
    fn flock(fd: c_int, operation: c_int) -> c_int, if true => {
        let outcome = real::flock(fd, operation);
        if outcome == 0 {
            file_locks::note_locked(fd, kernel().running_process());
        }
        outcome
    }

    fn read(fd: c_int, buffer: *mut u8, length: usize) -> isize, if is_ours(fd) => {
        let buffer = from_raw_parts_mut(buffer, length);
        finish(transfer(fd, |socket| socket.read_timeout, |kernel, id| kernel.receive(id, buffer)))
    }
    fn recv(fd: c_int, buffer: *mut u8, length: usize, flags: c_int) -> isize, if is_ours(fd) => { read(fd, buffer, length) }
    fn write(fd: c_int, bytes: *const u8, length: usize) -> isize, if is_ours(fd) || fd == 1 || fd == 2 => {
        match is_ours(fd) {
            true => finish(write_object(fd, from_raw_parts(bytes, length))),
            false => real::write(output_of_process(fd), bytes, length),
        }
    }
    fn send(fd: c_int, bytes: *const u8, length: usize, flags: c_int) -> isize, if is_ours(fd) => { write(fd, bytes, length) }
    fn writev(fd: c_int, parts: *const iovec, count: c_int) -> isize, if is_ours(fd) => {
        let parts = from_raw_parts(parts, count as usize).iter();
        let parts: Vec<&[u8]> = parts.map(|part| from_raw_parts(part.iov_base.cast(), part.iov_len)).collect();
        finish(write_object(fd, &parts.concat()))
    }
    fn sendmsg(fd: c_int, message: *const msghdr, flags: c_int) -> isize, if is_ours(fd) => {
        writev(fd, (*message).msg_iov, (*message).msg_iovlen as c_int)
    }
    // Only clients have real files, and their machines lose no power.
    fn fsync(fd: c_int) -> c_int, if true => { 0 }
}

/// Frees the lock on a real file.
pub fn unlock(fd: c_int) {
    // SAFETY: it takes no pointer.
    assert_eq!(unsafe { real::flock(fd, libc::LOCK_UN) }, 0, "the file is open");
}

fn is_ours(fd: c_int) -> bool {
    fd >= FIRST_DESCRIPTOR
}

fn id_of(fd: c_int) -> ObjectId {
    kernel().objects.id(fd)
}

fn open(kind: Kind) -> c_int {
    let mut kernel = kernel();
    let process = kernel.running_process();
    kernel.open(process, kind)
}

/// Reports an outcome as the C library does.
fn finish(outcome: Result<usize, Errno>) -> isize {
    outcome.map_or_else(
        |errno| {
            // SAFETY: each thread has its own.
            unsafe { libc::__errno_location().write(errno) };
            -1
        },
        |count| count as isize,
    )
}

fn call(fd: c_int, operation: impl FnOnce(&mut Kernel, ObjectId) -> Result<(), Errno>) -> c_int {
    let id = id_of(fd);
    finish(operation(&mut kernel(), id).and(Ok(0))) as c_int
}

fn on_socket(fd: c_int, operation: impl FnOnce(&mut Socket) -> Result<(), Errno>) -> c_int {
    call(fd, |kernel, id| operation(kernel.objects.socket(id)?))
}

fn with_flags(id: ObjectId, flags: c_int) -> Result<usize, Errno> {
    kernel().objects.socket(id)?.is_nonblocking = flags & libc::O_NONBLOCK != 0;
    Ok(id as usize)
}

fn milliseconds(timeout_ms: c_int) -> Option<Duration> {
    timeout_ms.try_into().ok().map(Duration::from_millis)
}

/// Tries again whenever the object changes, while `operation` gives `EAGAIN` and there is time left.
fn retry<T>(
    id: ObjectId,
    timeout: Option<Duration>,
    mut operation: impl FnMut(&mut Kernel, ObjectId) -> Result<T, Errno>,
) -> Result<T, Errno> {
    let deadline = timeout.map(|timeout| kernel().now + timeout);
    loop {
        let outcome = operation(&mut kernel(), id);
        if !matches!(outcome, Err(libc::EAGAIN)) || block(Some(Wait::Object(id)), deadline) {
            return outcome;
        }
    }
}

/// Does `operation` on a socket, and waits for it if the socket blocks.
fn transfer<T>(
    fd: c_int,
    timeout: fn(&Socket) -> Option<Duration>,
    mut operation: impl FnMut(&mut Kernel, ObjectId) -> Result<T, Errno>,
) -> Result<T, Errno> {
    let id = id_of(fd);
    let (is_nonblocking, timeout) =
        kernel().objects.socket(id).map(|socket| (socket.is_nonblocking, timeout(socket)))?;
    if is_nonblocking { operation(&mut kernel(), id) } else { retry(id, timeout, operation) }
}

fn close_object(fd: c_int) {
    let (id, now) = (id_of(fd), kernel().now);
    let lingering = kernel().objects.socket(id).and_then(|socket| Ok((socket.other()?, now + socket.linger)));
    kernel().close(fd);
    let Ok((other, deadline)) = lingering else { return };
    let next_look = |kernel: &Kernel| kernel.last_arrival(other).filter(|_| kernel.now < deadline);
    loop {
        let Some(time) = next_look(&kernel()) else { return };
        block(None, Some(time.min(deadline)));
    }
}

fn write_object(fd: c_int, bytes: &[u8]) -> Result<usize, Errno> {
    let id = id_of(fd);
    if kernel().objects.socket(id).is_ok() {
        return transfer(fd, |socket| socket.write_timeout, |kernel, id| kernel.send(id, bytes));
    }
    kernel().notify(id);
    Ok(bytes.len())
}

/// Where the running process's standard output or standard error goes.
fn output_of_process(fd: c_int) -> c_int {
    let kernel = kernel();
    kernel.processes[kernel.running_process()]
        .output
        .as_ref()
        .map_or(fd, |files| files[fd as usize - 1].as_raw_fd())
}

unsafe fn deadline(time: *const timespec, is_absolute: bool) -> Option<Duration> {
    let time = unsafe { time.as_ref() }?;
    let start = if is_absolute { Duration::ZERO } else { kernel().now };
    Some(start.saturating_add(Duration::new(time.tv_sec as u64, time.tv_nsec as u32)))
}

unsafe fn futex(
    word: *const u32,
    operation: c_int,
    value: u32,
    timeout: *const timespec,
) -> Result<usize, Errno> {
    let wait = Wait::Futex(word as usize);
    match operation & !libc::FUTEX_PRIVATE_FLAG {
        libc::FUTEX_WAKE => Ok(kernel().wake(wait, value as usize)),
        libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET if unsafe { word.read_volatile() } != value => {
            Err(libc::EAGAIN)
        }
        kind @ (libc::FUTEX_WAIT | libc::FUTEX_WAIT_BITSET) => {
            let has_timed_out =
                block(Some(wait), unsafe { deadline(timeout, kind == libc::FUTEX_WAIT_BITSET) });
            if has_timed_out { Err(libc::ETIMEDOUT) } else { Ok(0) }
        }
        other => unimplemented!("futex operation {other}"),
    }
}

unsafe fn set_option(socket: &mut Socket, option: (c_int, c_int), value: *const c_void) -> Result<(), Errno> {
    let timeout = || {
        let timeval { tv_sec, tv_usec } = unsafe { *value.cast() };
        let timeout = Duration::new(tv_sec as u64, tv_usec as u32 * 1000);
        (!timeout.is_zero()).then_some(timeout)
    };
    match option {
        (libc::SOL_SOCKET, libc::SO_RCVTIMEO) => socket.read_timeout = timeout(),
        (libc::SOL_SOCKET, libc::SO_SNDTIMEO) => socket.write_timeout = timeout(),
        (libc::SOL_SOCKET, libc::SO_KEEPALIVE) => {
            socket.max_silence = socket.max_silence.min(KEEP_ALIVE_SILENCE)
        }
        (libc::SOL_SOCKET, libc::SO_LINGER) => {
            socket.linger = Duration::from_secs(unsafe { *value.cast::<libc::linger>() }.l_linger as u64)
        }
        (libc::IPPROTO_TCP, libc::TCP_USER_TIMEOUT) => {
            socket.max_silence = Duration::from_millis(unsafe { *value.cast::<c_uint>() }.into())
        }
        _ => {}
    }
    Ok(())
}

unsafe fn read_address(address: *const sockaddr_in) -> SocketAddrV4 {
    let address = unsafe { *address };
    assert_eq!(c_int::from(address.sin_family), libc::AF_INET, "only IPv4 is simulated");
    SocketAddrV4::new(u32::from_be(address.sin_addr.s_addr).into(), u16::from_be(address.sin_port))
}

unsafe fn write_address(
    address: Option<SocketAddrV4>,
    to: *mut sockaddr_in,
    length: *mut socklen_t,
) -> Result<(), Errno> {
    let address = address.ok_or(libc::ENOTCONN)?;
    let (sin_port, sin_addr) =
        (address.port().to_be(), libc::in_addr { s_addr: address.ip().to_bits().to_be() });
    if !to.is_null() {
        unsafe {
            to.write(sockaddr_in { sin_family: libc::AF_INET as _, sin_port, sin_addr, sin_zero: [0; 8] });
            length.write(size_of::<sockaddr_in>() as socklen_t);
        }
    }
    Ok(())
}
