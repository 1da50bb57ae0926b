//! A batch on its way into the timeline: its encoding, its check and its merge.
