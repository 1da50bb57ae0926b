//! The encodings of text files.

use std::io::{self, Cursor, Read};
use std::str::FromStr;

use encoding_rs_io::DecodeReaderBytesBuilder;
use yore::{CodePage, code_pages};

/// Those of Windows's console programs that are written in Latin letters. The web knows none of them.
static CODE_PAGES: [(&str, &(dyn CodePage + Sync)); 7] = [
    ("cp437", &code_pages::CP437),
    ("cp850", &code_pages::CP850),
    ("cp852", &code_pages::CP852),
    ("cp857", &code_pages::CP857),
    ("cp860", &code_pages::CP860),
    ("cp863", &code_pages::CP863),
    ("cp865", &code_pages::CP865),
];

/// How a file's bytes spell its text.
#[derive(Clone, Copy)]
pub struct Encoding(Library);

#[derive(Clone, Copy)]
enum Library {
    Web(&'static encoding_rs::Encoding),
    Console(&'static str, &'static (dyn CodePage + Sync)),
}

impl FromStr for Encoding {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        let page_name = name.to_ascii_lowercase().replace("ibm", "cp");
        let console = CODE_PAGES.iter().find(|(name, _)| *name == page_name);
        let web = encoding_rs::Encoding::for_label_no_replacement(name.as_bytes()).map(Library::Web);
        let library = web.or(console.map(|&(name, page)| Library::Console(name, page)));
        library.map(Encoding).ok_or("expected a name such as windows-1252, cp850 or utf-16le")
    }
}

impl Encoding {
    /// That of a file with this `start`: the one of its byte order mark, or else the `named` one. `None` is UTF-8.
    pub(super) fn of_file(start: &[u8], named: Option<Encoding>) -> Option<Encoding> {
        let marked = encoding_rs::Encoding::for_bom(start).map(|(web, _)| Encoding(Library::Web(web)));
        marked.or(named).filter(|encoding| encoding.name() != encoding_rs::UTF_8.name())
    }

    pub(super) fn name(self) -> &'static str {
        match self.0 {
            Library::Web(web) => web.name(),
            Library::Console(name, _) => name,
        }
    }

    pub(super) fn is_utf_16(self) -> bool {
        self.name().starts_with("UTF-16")
    }

    /// Whether all bytes of a decoded `text` had a meaning. Decoders put U+FFFD in the place of others, or a control
    /// character if a code page of Windows leaves the byte undefined.
    pub(super) fn has_read(self, text: &str) -> bool {
        let is_undefined = |character| matches!(character, '\u{80}'..='\u{9f}') && !self.is_utf_16();
        !text.contains(|character| character == char::REPLACEMENT_CHARACTER || is_undefined(character))
    }

    /// Whether it is more than chance that bytes in this encoding also spell this `text` in UTF-8. Many characters of two
    /// bytes, such as GBK's 女, are a lone letter there.
    pub(super) fn is_belied_by(self, text: &str) -> bool {
        let is_wide = matches!(self.0, Library::Web(web) if !web.is_single_byte());
        !is_wide
            || text.contains(|character: char| character.is_ascii_alphabetic() || character.len_utf8() > 2)
    }

    /// What the bytes of a decoded `text` spell in UTF-8, if they are that too.
    pub(super) fn as_utf_8(self, text: &str) -> Option<String> {
        let bytes = match self.0 {
            _ if self.is_utf_16() => return None,
            Library::Web(web) => web.encode(text).0,
            Library::Console(_, page) => page.encode(text).ok()?,
        };
        String::from_utf8(bytes.into_owned()).ok().filter(|other| !other.is_ascii())
    }
}

/// The text of `input` in UTF-8, without a byte order mark.
pub(super) fn decoded<'a>(input: impl Read + 'a, encoding: Option<Encoding>) -> Box<dyn Read + 'a> {
    let web = match encoding {
        Some(Encoding(Library::Console(_, page))) => {
            return Box::new(ConsoleText { input, page, unread: Cursor::default() });
        }
        Some(Encoding(Library::Web(web))) => Some(web),
        None => None,
    };
    Box::new(DecodeReaderBytesBuilder::new().encoding(web).utf8_passthru(true).strip_bom(true).build(input))
}

struct ConsoleText<R> {
    input: R,
    page: &'static dyn CodePage,
    unread: Cursor<String>,
}

impl<R: Read> Read for ConsoleText<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.unread.position() == self.unread.get_ref().len() as u64 {
            let bytes = self.input.read(buffer)?;
            self.unread = Cursor::new(self.page.decode_lossy(&buffer[..bytes]).into_owned());
        }
        self.unread.read(buffer)
    }
}
